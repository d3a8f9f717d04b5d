package plan

import (
	"math"

	"github.com/kestrel-commons/kestrel/lab/scenario"
)

// DenseLayer is the Layer of a Miss on the dense weights.
const DenseLayer = -1

// Miss is one ask of a chatter's engine, without the slices that it has asked for before.
type Miss struct {
	// Pass is 0 for the pass over the prompt, and n for the pass of the reply's n'th token.
	Pass int
	// Layer is the layer whose experts are missing, or DenseLayer if the dense weights are.
	Layer int
	// Slices lists the missing experts of the layer, or the missing pieces of the dense weights.
	Slices []int
}

// Need is what one turn is the first of its chatter's turns to ask for, in order.
// It follows from the plan and the weights, and only an engine can work it out.
type Need []Miss

// DenseMiss is the first ask of every chatter of the model m.
func DenseMiss(m *scenario.Model) Miss {
	miss := Miss{Layer: DenseLayer}
	for i := range int(math.Ceil(m.DenseMB / m.SliceMB)) {
		miss.Slices = append(miss.Slices, i)
	}
	return miss
}

// SliceMB is the real size of a slice of the model m.
func SliceMB(m *scenario.Model, layer, slice int) float64 {
	if layer == DenseLayer {
		return min(m.SliceMB, m.DenseMB-float64(slice)*m.SliceMB)
	}
	return m.SliceMB
}

// MB is the real size of all the slices needed.
func (n Need) MB(m *scenario.Model) float64 {
	sum := 0.0
	for _, miss := range n {
		for _, slice := range miss.Slices {
			sum += SliceMB(m, miss.Layer, slice)
		}
	}
	return sum
}

// FloorS is the time that the need takes on the link's nominal downlink.
func (n Need) FloorS(m *scenario.Model, l Link) float64 { return n.MB(m) * 8 / l.DownMbit }

// ComputeS is the time that the turn takes on the model m with nothing to wait for.
func (t Turn) ComputeS(m *scenario.Model) float64 {
	return float64(1+t.ReplyTokens) * m.TokenMs / 1000
}
