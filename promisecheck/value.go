package main

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
)

const (
	valueMarker  = "wayward-plaintext"
	maxValueSize = 64 << 10
	// corruptValueID identifies bytes that encodeValue did not return for their path.
	corruptValueID = -1
)

// encodeValue returns bytes that are unique to path and valueID: a readable header, and then a
// pseudorandom stream. Sizes are log-uniform from 256 B to 4 KiB, and 1 in 200 is maxValueSize.
func encodeValue(path string, valueID int) []byte {
	header := fmt.Sprintf("%s %d %s\n", valueMarker, valueID, path)
	stream := rand.NewChaCha8(sha256.Sum256([]byte(header)))
	size := int(256 * math.Pow(16, rand.New(stream).Float64()))
	if valueID%200 == 0 {
		size = maxValueSize
	}
	value := make([]byte, size)
	_, _ = stream.Read(value) // ChaCha8.Read never fails.
	copy(value, header)
	return value
}

// identifyValue returns the valueID for which encodeValue gives value, or corruptValueID.
func identifyValue(path string, value []byte) int {
	var valueID int
	_, err := fmt.Fscanf(bytes.NewReader(value), valueMarker+" %d", &valueID)
	if err != nil || !bytes.Equal(value, encodeValue(path, valueID)) {
		return corruptValueID
	}
	return valueID
}
