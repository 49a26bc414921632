package sharing

// The scalar arithmetic in this file indexes tables and branches on its
// operands. It applies only to public coefficients; kernel.go handles items.

const (
	// fieldPolynomial defines GF(2^8), in which 2 is a primitive element.
	fieldPolynomial = 0x11D
	// extensionConstant defines GF(2^16) by y² = y + extensionConstant.
	extensionConstant = 0x20
	// unitCount is the order of the multiplicative group of GF(2^8).
	unitCount = 255
)

var powers, logarithms = buildPowerTables()

func buildPowerTables() (powerTable [2 * unitCount]byte, logarithmTable [256]byte) {
	value := 1
	for exponent := range unitCount {
		powerTable[exponent], powerTable[exponent+unitCount] = byte(value), byte(value)
		logarithmTable[value] = byte(exponent)
		if value <<= 1; value > 0xFF {
			value ^= fieldPolynomial
		}
	}
	return powerTable, logarithmTable
}

func multiplyBytes(a, b byte) byte {
	if a == 0 || b == 0 {
		return 0
	}
	return powers[int(logarithms[a])+int(logarithms[b])]
}

// invertByte returns the inverse of the nonzero element a of GF(2^8).
func invertByte(a byte) byte { return powers[unitCount-int(logarithms[a])] }

// element is a member of GF(2^16). Its high byte is the coefficient of y, so the
// values below 256 form the subfield GF(2^8). Addition is XOR.
type element uint16

func makeElement(low, high byte) element { return element(high)<<8 | element(low) }

// getMatrix returns the matrix over GF(2^8) that multiplies the column vector
// (low byte, high byte) by e.
func (e element) getMatrix() [2][2]byte {
	low, high := byte(e), byte(e>>8)
	return [2][2]byte{{low, multiplyBytes(high, extensionConstant)}, {high, low ^ high}}
}

func multiplyElements(a, b element) element {
	matrix, low, high := a.getMatrix(), byte(b), byte(b>>8)
	return makeElement(
		multiplyBytes(matrix[0][0], low)^multiplyBytes(matrix[0][1], high),
		multiplyBytes(matrix[1][0], low)^multiplyBytes(matrix[1][1], high),
	)
}

// invertElement returns the inverse of the nonzero element e: its conjugate
// divided by its norm, which lies in GF(2^8).
func invertElement(e element) element {
	conjugate := e ^ e>>8
	norm := byte(multiplyElements(e, conjugate))
	return multiplyElements(conjugate, element(invertByte(norm)))
}

// lagrangeBasis interpolates at 8 distinct points.
type lagrangeBasis struct {
	points [threshold]byte
	// exponents holds the logarithm of the product of each point's differences from the others.
	exponents [threshold]uint
}

func newLagrangeBasis(points *[threshold]byte) lagrangeBasis {
	basis := lagrangeBasis{points: *points}
	for index, point := range points {
		for otherIndex, other := range points[:index] {
			exponent := uint(logarithms[point^other])
			basis.exponents[index] += exponent
			basis.exponents[otherIndex] += exponent
		}
	}
	return basis
}

// computeWeights returns the weights of a polynomial's values at the points whose sum is its
// value at x, which is not one of the points.
func (b *lagrangeBasis) computeWeights(x byte) (weights [threshold]byte) {
	productExponent := uint(threshold * unitCount) // This multiple keeps the differences positive.
	for _, point := range b.points {
		productExponent += uint(logarithms[x^point])
	}
	for index, point := range b.points {
		weights[index] = powers[(productExponent-uint(logarithms[x^point])-b.exponents[index])%unitCount]
	}
	return weights
}
