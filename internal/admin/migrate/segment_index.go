package migrate

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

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
	// unreadableCount counts the paths that the segment has skipped.
	unreadableCount int
}

// indexHeader is the first line of an index.
type indexHeader struct {
	segmentHeader
	UnreadableCount int `json:"unreadable_count,omitempty"`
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
	data, err := json.Marshal(indexHeader{i.header, i.unreadableCount})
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
		index.unreadableCount = header.UnreadableCount
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	for _, known := range buckets {
		index.commits[known.Bucket] = known.Hashes
	}
	return index, nil
}
