// Attributes the slowest reads of "bench --samples" files to generators and groups.
// Usage: read-tail START_SECONDS END_SECONDS SAMPLE_FILE...
package main

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
)

type read struct {
	latency, floor, startDelay float64
	generator                  string
	groups                     [2]uint64
}

func getPercentile(reads []read, fraction float64, getValue func(read) float64) float64 {
	values := make([]float64, len(reads))
	for index, sample := range reads {
		values[index] = getValue(sample)
	}
	slices.Sort(values)
	return values[int(float64(len(values))*fraction)]
}

func getLatency(sample read) float64 { return sample.latency }
func getExcess(sample read) float64  { return sample.latency - sample.floor }

func loadReads(name string, start, end float64) (reads []read) {
	content, err := os.ReadFile(name)
	if err != nil {
		panic(err)
	}
	_, content, _ = bytes.Cut(content, []byte("\n"))
	for len(content) > 0 && content[0] != 0 {
		record := content[1 : 1+int(content[0])]
		content = content[1+len(record):]
		var fields [8]uint64
		for index := range fields {
			value, size := binary.Uvarint(record)
			fields[index], record = value, record[size:]
		}
		if offset := float64(int64(fields[0])) / 1e9; fields[5] == 0 && offset >= start && offset < end {
			reads = append(reads, read{float64(fields[2]) / 1e6, float64(fields[3]) / 1e6, float64(fields[1]) / 1e6,
				filepath.Ext(name)[1:], [2]uint64{fields[6], fields[7]}})
		}
	}
	return reads
}

func printShares(label string, reads []read, threshold float64, getKeys func(read) []string) {
	byKey, slowCounts, slowTotal := map[string][]read{}, map[string]int{}, 0
	for _, sample := range reads {
		for _, key := range getKeys(sample) {
			byKey[key] = append(byKey[key], sample)
			if sample.latency > threshold {
				slowCounts[key]++
			}
		}
		if sample.latency > threshold {
			slowTotal++
		}
	}
	keys := slices.SortedFunc(maps.Keys(byKey), func(a, b string) int { return cmp.Compare(slowCounts[b], slowCounts[a]) })
	var tails []float64
	for _, key := range keys {
		tails = append(tails, getPercentile(byKey[key], .99, getLatency))
	}
	fmt.Printf("  %s with most of the slowest 1%%:", label)
	for index, key := range keys[:min(6, len(keys))] {
		fmt.Printf(" %s %d%% (p99 %.0f)", key, 100*slowCounts[key]/slowTotal, tails[index])
	}
	slices.Sort(tails)
	fmt.Printf("; p99 min/50%%/90%%/max %.0f/%.0f/%.0f/%.0f\n", tails[0], tails[len(tails)/2], tails[len(tails)*9/10], tails[len(tails)-1])
}

func main() {
	start, _ := strconv.ParseFloat(os.Args[1], 64)
	end, _ := strconv.ParseFloat(os.Args[2], 64)
	var reads []read
	for _, name := range os.Args[3:] {
		reads = append(reads, loadReads(name, start, end)...)
	}
	threshold := getPercentile(reads, .99, getLatency)
	fmt.Printf("%d reads, p99 %.1f ms; above the own floor:", len(reads), threshold)
	for _, fraction := range []float64{.5, .9, .99, .999} {
		fmt.Printf(" p%g %.1f", 100*fraction, getPercentile(reads, fraction, getExcess))
	}
	fmt.Println()
	printShares("generators", reads, threshold, func(sample read) []string { return []string{sample.generator} })
	printShares("groups", reads, threshold, func(sample read) []string {
		return []string{fmt.Sprint(sample.groups[0]), fmt.Sprint(sample.groups[1])}
	})
}
