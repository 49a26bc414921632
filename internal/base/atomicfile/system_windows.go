package atomicfile

import "os"

// copyOwner leaves file with the access rights that it has inherited from its directory.
func copyOwner(string, os.FileInfo) error { return nil }

// syncDirectoryHandle does nothing, because Windows refuses to flush a handle that is open for reading.
func syncDirectoryHandle(*os.File) error { return nil }
