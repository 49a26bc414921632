package replica

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBucketHashEvaluatesThePolynomial(t *testing.T) {
	random, modulus := rand.New(rand.NewPCG(1, 1)), new(big.Int).SetUint64(hashModulus)
	drawValue := func() uint64 {
		return []uint64{random.Uint64(), random.Uint64N(128), math.MaxUint64 - random.Uint64N(128)}[random.IntN(3)]
	}
	for range 20_000 {
		set, salt, expected := make(commitSet, random.IntN(10)), drawValue(), big.NewInt(1)
		for index := range set {
			set[index] = drawValue()
			factor := new(big.Int).Sub(new(big.Int).SetUint64(salt), new(big.Int).SetUint64(set[index]))
			expected.Mod(expected.Mul(expected, factor), modulus)
		}
		require.Equal(t, expected.Uint64()^1, set.hashBucket(Salt(salt)), "roots %v, salt %d", set, salt)
	}
}

func BenchmarkHashBucket(b *testing.B) {
	set := make(commitSet, 6000) // A bucket of a cluster with 400 million secrets.
	for index := range set {
		set[index] = rand.Uint64()
	}
	for b.Loop() {
		set.hashBucket(Salt(set[0] + 1))
	}
}
