package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"sharevault/client"
)

// Zipf draws index i, from 0, with probability proportional to 1/(i+1)^exponent.
// Unlike rand.Zipf it accepts exponents up to 1; exponent 0 is uniform.
type Zipf struct {
	cumulativeWeights []float64
}

// NewZipf returns the distribution over count indexes. count must be positive.
func NewZipf(count int, exponent float64) *Zipf {
	weights := make([]float64, count)
	sum := 0.0
	for index := range weights {
		sum += math.Pow(float64(index+1), -exponent)
		weights[index] = sum
	}
	return &Zipf{cumulativeWeights: weights}
}

// DrawIndex is safe for concurrent use with distinct generators.
func (z *Zipf) DrawIndex(random *rand.Rand) int {
	total := z.cumulativeWeights[len(z.cumulativeWeights)-1]
	index, _ := slices.BinarySearch(z.cumulativeWeights, random.Float64()*total)
	return index
}

// SizeRange is a log-uniform distribution of value sizes in bytes, bounds included.
type SizeRange struct {
	Min int `json:"min"`
	Max int `json:"max"`
}

// ReferenceSizes are the value sizes of the reference workload.
var ReferenceSizes = SizeRange{Min: 256, Max: 4096}

// Validate returns an error unless every size in r is verifiable and storable.
func (r SizeRange) Validate() error {
	if r.Min < MinValueSize || r.Min > r.Max || r.Max > client.MaxSecretSize {
		return fmt.Errorf("value sizes are %d to %d bytes, expected a range within %d to %d",
			r.Min, r.Max, MinValueSize, client.MaxSecretSize)
	}
	return nil
}

// DrawSize returns a size in r.
func (r SizeRange) DrawSize(random *rand.Rand) int {
	return int(math.Round(float64(r.Min) * math.Pow(float64(r.Max)/float64(r.Min), random.Float64())))
}
