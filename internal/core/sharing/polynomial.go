package sharing

import "slices"

// polynomial is the sharing polynomial of each column of some items, given by its values at 8 points.
type polynomial struct {
	itemSize int
	basis    lagrangeBasis
	// values and result are padded, and belong to scratch.
	values  [threshold][]byte
	result  []byte
	scratch *scratch
}

// newPolynomial returns the polynomial through values, which have one length, at the distinct points.
// The caller must call release.
func newPolynomial(points *[threshold]byte, values *[threshold][]byte) polynomial {
	p := polynomial{itemSize: len(values[0]), basis: newLagrangeBasis(points)}
	p.scratch = acquireScratch((threshold + 1) * getPaddedSize(p.itemSize))
	for index, value := range values {
		p.values[index] = p.scratch.takePadded(value)
	}
	p.result = p.scratch.take(getPaddedSize(p.itemSize))
	return p
}

// interpolateShares is [newPolynomial] for shares at distinct positions.
func interpolateShares(shares *[threshold]Share) polynomial {
	var points [threshold]byte
	var values [threshold][]byte
	for index, share := range shares {
		points[index], values[index] = evaluationPoints[share.getPosition().getShareIndex()], share.Data
	}
	return newPolynomial(&points, &values)
}

// evaluate returns the value at x, which is valid until the next call on p.
func (p *polynomial) evaluate(x byte) []byte {
	if index := slices.Index(p.basis.points[:], x); index >= 0 {
		return p.values[index][:p.itemSize]
	}
	clear(p.result)
	for index, weight := range p.basis.computeWeights(x) {
		activeKernel.addProduct(weight, p.values[index], p.result)
	}
	return p.result[:p.itemSize]
}

func (p *polynomial) release() { p.scratch.release() }
