package store

import (
	"fmt"
	"slices"
)

// deriveSegment returns the segment of name under the node key that wrote it. One
// under a previous key is due for compaction, which copies it under the current key.
func deriveSegment(options *Options, name segmentName, fileName string) (*segment, error) {
	for index, key := range slices.Concat([][32]byte{options.NodeKey}, options.PreviousNodeKeys) {
		derived, err := newSegment(&Options{Directory: options.Directory, NodeKey: key}, name.number, name.salt)
		if err != nil {
			return nil, err
		}
		if derived.keyCheck != name.keyCheck {
			continue
		}
		derived.needsRewrite = index > 0
		return derived, nil
	}
	return nil, fmt.Errorf("%w: file %s", ErrWrongKey, fileName)
}

// CountFilesUnderOtherKeys returns the number of files in options.Directory that
// options.NodeKey does not decrypt. The store may be open. If it is open under that
// key, a result of 0 is final, also across a power loss.
func CountFilesUnderOtherKeys(options Options) (fileCount int, err error) {
	if options.FS == nil {
		options.FS = osFS{}
	}
	options.PreviousNodeKeys = nil
	fileNames, err := options.FS.ListDirectory(options.Directory)
	if err != nil {
		return 0, err
	}
	for _, fileName := range fileNames {
		name, extension, err := parseFileName(fileName)
		if err != nil {
			return 0, err
		}
		if extension == "" {
			continue
		}
		if _, err := deriveSegment(&options, name, fileName); err != nil {
			fileCount++
		}
	}
	// The store may not have synced the removal of a file yet.
	return fileCount, options.FS.SyncDirectory(options.Directory)
}
