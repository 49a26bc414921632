package migrate

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"filippo.io/age"

	"github.com/wayward-custody/sharevault/internal/base/atomicfile"
	"github.com/wayward-custody/sharevault/internal/cluster/listing"
	"github.com/wayward-custody/sharevault/internal/core/codec"
)

const indexSuffix = ".index"

// segmentIndex holds the commits that a segment and its predecessors cover. An export has no private key,
// so the file is not encrypted: it has the segment's header line, the buckets, and the SHA-256 of both.
// Nothing in it is derived from a secret, and a hash reveals no path without the ballot's random bits.
type segmentIndex struct {
	header  segmentHeader
	commits listing.KnownCommits
	indexSummary
}

// indexSummary tells a later export what only the private key could read in the segment.
type indexSummary struct {
	// UnreadableCount counts the paths that the segment has skipped.
	UnreadableCount int `json:"unreadable_count,omitempty"`
	// UnlistedRanges is that of the [segmentTrailer].
	UnlistedRanges []int `json:"unlisted_ranges,omitempty"`
	// Recipients holds the result of hashRecipients. It is empty in format 3.
	Recipients []string `json:"recipients,omitempty"`
}

// hashRecipients returns a sorted set of digests of public keys, from which none can forge a backup.
func hashRecipients(recipients []age.Recipient) (digests []string, err error) {
	for _, recipient := range recipients {
		key, hasText := recipient.(fmt.Stringer)
		if !hasText {
			return nil, fmt.Errorf("a recipient has the type %T, expected an age public key", recipient)
		}
		digests = append(digests, fmt.Sprintf("%.16x", sha256.Sum256([]byte(key.String()))))
	}
	slices.Sort(digests)
	return slices.Compact(digests), nil
}

// indexHeader is the first line of an index.
type indexHeader struct {
	segmentHeader
	indexSummary
}

type indexBuckets []listing.KnownBucket

func (b *indexBuckets) Code(c *codec.Codec) {
	codec.List(c, (*[]listing.KnownBucket)(b), (*listing.KnownBucket).Code)
}

// encodeIndex sorts the hashes of each bucket in place.
func (i *segmentIndex) encodeIndex() ([]byte, error) {
	var buckets indexBuckets
	for _, bucket := range slices.Sorted(maps.Keys(i.commits)) {
		if hashes := i.commits[bucket]; len(hashes) > 0 {
			slices.Sort(hashes)
			buckets = append(buckets, listing.KnownBucket{Bucket: bucket, Hashes: slices.Compact(hashes)})
		}
	}
	data, err := json.Marshal(indexHeader{i.header, i.indexSummary})
	data = codec.Append(append(data, '\n'), &buckets)
	checksum := sha256.Sum256(data)
	return append(data, checksum[:]...), err
}

func loadSegmentIndex(directory string, segment int) (*segmentIndex, error) {
	file := getSegmentFile(directory, segment, indexSuffix)
	data, err := atomicfile.Read(file)
	if err != nil {
		return nil, err
	}
	size := len(data) - sha256.Size
	if size < 0 || sha256.Sum256(data[:size]) != [sha256.Size]byte(data[size:]) {
		return nil, fmt.Errorf("%s is truncated or damaged", file)
	}
	index := &segmentIndex{commits: listing.KnownCommits{}}
	var buckets indexBuckets
	headerLine, encodedBuckets, _ := bytes.Cut(data[:size], []byte("\n"))
	if index.header, err = parseSegmentHeader(headerLine, segment); err == nil {
		var header indexHeader
		err = errors.Join(json.Unmarshal(headerLine, &header), codec.Decode(encodedBuckets, &buckets))
		index.indexSummary = header.indexSummary
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	for _, known := range buckets {
		index.commits[known.Bucket] = known.Hashes
	}
	return index, nil
}
