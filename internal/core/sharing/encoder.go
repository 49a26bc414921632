package sharing

import "sync"

// getEncoder builds the encoder on first use, because nodes never split.
var getEncoder = sync.OnceValue(func() *encoder { return newEncoder(activeKernel) })

// encoder holds the matrices that derive all items from the first 8 shares.
type encoder struct {
	// deriveShares maps shares 0 to 7 to shares 8 to 15.
	deriveShares matrixProduct
	// derivePieces maps the halves of a stripe's shares to those of its pieces.
	derivePieces [stripeCount]matrixProduct
}

func newEncoder(k kernel) *encoder {
	var shareMatrix [][]byte
	basis := newLagrangeBasis((*[threshold]byte)(evaluationPoints[:threshold]))
	for _, point := range evaluationPoints[threshold:] {
		weights := basis.computeWeights(point)
		shareMatrix = append(shareMatrix, weights[:])
	}
	e := &encoder{deriveShares: k.compileMatrix(shareMatrix)}
	for stripe, multipliers := range pieceMultipliers {
		pieceMatrix := make([][]byte, 2*piecesPerStripe)
		for piece, multiplier := range multipliers {
			for _, coefficient := range getPieceRow(piece, multiplier) {
				for half, row := range coefficient.getMatrix() {
					pieceMatrix[2*piece+half] = append(pieceMatrix[2*piece+half], row[:]...)
				}
			}
		}
		e.derivePieces[stripe] = k.compileMatrix(pieceMatrix)
	}
	return e
}

// encodeItems overwrites all items of split except the first 8 shares.
func (e *encoder) encodeItems(split *Split) {
	paddedSize := 2 * getPaddedSize(len(split.Items[0][0])/2)
	scratch := acquireScratch(itemCount * paddedSize)
	defer scratch.release()
	var padded [stripeCount][slotsPerStripe][]byte
	operands := make([][]byte, 0, shareCount)
	for stripe := range padded {
		for slot := range padded[stripe] {
			padded[stripe][slot] = scratch.take(paddedSize)
		}
		operands = append(operands, padded[stripe][:sharesPerStripe]...)
	}
	for index := range threshold {
		copyHalves(operands[index], split.Items[index/sharesPerStripe][index%sharesPerStripe])
	}
	e.deriveShares(operands)
	for stripe := range padded {
		operands = operands[:0]
		for _, item := range padded[stripe] {
			halves := splitHalves(item)
			operands = append(operands, halves[:]...)
		}
		e.derivePieces[stripe](operands)
		for slot, item := range padded[stripe] {
			copyHalves(split.Items[stripe][slot], item)
		}
	}
}

// copyHalves copies each half of source to the start of that half of destination, as far as it fits.
func copyHalves(destination, source []byte) {
	destinations, sources := splitHalves(destination), splitHalves(source)
	copy(destinations[0], sources[0])
	copy(destinations[1], sources[1])
}
