package diskio

// MaxReadAheadSize is the most that every kernel configuration loads for one request.
const MaxReadAheadSize = 128 << 10

// IsCached reports whether a read at offset would not wait for the disk. It is also true
// if the file system cannot tell, or f is closed.
func (f *File) IsCached(offset int64) bool {
	var buffer [1]byte
	_, isMiss := f.readCached(buffer[:], offset)
	return !isMiss
}
