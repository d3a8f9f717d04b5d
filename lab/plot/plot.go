// Package plot draws charts of lines or dots as SVG images that need no style sheet.
package plot

import (
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"
)

// The frame of every chart, in the units of its view box. The legend goes below it.
const (
	width, height = 560.0, 300.0
	left, right   = 52.0, width - 14
	top, bottom   = 12.0, height - 40

	legendLine, letterWidth = 16.0, 6.0
)

// Chart is a chart of lines or dots.
type Chart struct {
	Title          string
	XLabel, YLabel string
	Dots           bool
	Series         []Series
	Marks          []Mark
}

// Series is a line, or a set of dots, of one colour.
type Series struct {
	Name   string
	Points []Point
}

// Point is a pair of values.
type Point struct{ X, Y float64 }

// Mark is a vertical line on a chart, with a label.
type Mark struct {
	X     float64
	Label string
}

// Distribution returns the percentage of values at or below each one. Infinite values keep it short of 100.
func Distribution[T ~float64](name string, values []T) Series {
	s := Series{Name: name}
	for i, v := range slices.Sorted(slices.Values(values)) {
		if x := float64(v); !math.IsInf(x, 0) && !math.IsNaN(x) {
			s.Points = append(s.Points, Point{x, 100 * float64(i+1) / float64(len(values))})
		}
	}
	return s
}

// colour returns the i'th of some colours that the colour-blind can tell apart.
func colour(i int) string {
	palette := [...]string{"#0072b2", "#e69f00", "#009e73", "#cc79a7", "#d55e00", "#56b4e9", "#7b52ab", "#6b6b2a"}
	return palette[i%len(palette)]
}

// axis maps values to positions, between round numbers that enclose them.
type axis struct{ lo, hi, step, from, to float64 }

func newAxis(values []float64, from, to float64) axis {
	lo := 0.0
	hi := 0.0
	for _, v := range values {
		lo = min(lo, v)
		hi = max(hi, v)
	}
	if lo == hi {
		hi = 1
	}
	const mostTicks = 7
	decade := math.Pow(10, math.Floor(math.Log10((hi-lo)/mostTicks)))
	step := decade
	for _, times := range []float64{2, 5, 10} {
		if (hi-lo)/step > mostTicks {
			step = decade * times
		}
	}
	return axis{math.Floor(lo/step) * step, math.Ceil(hi/step) * step, step, from, to}
}

func (a axis) at(v float64) float64 { return a.from + (v-a.lo)/(a.hi-a.lo)*(a.to-a.from) }

func (a axis) ticks() (ticks []float64) {
	for i := math.Round(a.lo / a.step); i <= math.Round(a.hi/a.step); i++ {
		ticks = append(ticks, i*a.step)
	}
	return ticks
}

// SVG draws the chart.
func (c Chart) SVG() template.HTML {
	var xs, ys []float64
	for _, s := range c.Series {
		for _, p := range s.Points {
			xs = append(xs, p.X)
			ys = append(ys, p.Y)
		}
	}
	d := &drawing{x: newAxis(xs, left, right), y: newAxis(ys, bottom, top)}
	d.frame(c.XLabel, c.YLabel)
	for i, m := range c.Marks {
		d.mark(i, m)
	}
	for i, s := range c.Series {
		d.series(s.Points, colour(i), c.Dots)
	}
	fullHeight := d.legend(c.Series)
	const svg = `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %[1]g %[2]g" role="img" aria-label="%[3]s" ` +
		`font-family="system-ui, sans-serif" font-size="11" fill="#59636e" stroke-linecap="round" stroke-linejoin="round">` +
		`<rect width="%[1]g" height="%[2]g" fill="#fff"/>%[4]s</svg>`
	return template.HTML(fmt.Sprintf(svg, width, fullHeight, template.HTMLEscapeString(c.Title), d.String())) // All the text in the image has been escaped.
}

// drawing is the inside of an SVG image.
type drawing struct {
	strings.Builder
	x, y axis
}

func (d *drawing) frame(xLabel, yLabel string) {
	for _, v := range d.x.ticks() {
		fmt.Fprintf(d, `<path stroke="#e6e9ed" d="M%.1f %gV%g"/>`, d.x.at(v), top, bottom)
		d.text(d.x.at(v), bottom+15, "middle", fmt.Sprintf("%.5g", v))
	}
	for _, v := range d.y.ticks() {
		fmt.Fprintf(d, `<path stroke="#e6e9ed" d="M%g %.1fH%g"/>`, left, d.y.at(v), right)
		d.text(left-6, d.y.at(v)+4, "end", fmt.Sprintf("%.5g", v))
	}
	d.text((left+right)/2, height-6, "middle", xLabel)
	d.WriteString(`<g transform="rotate(-90)">`)
	d.text(-(top+bottom)/2, 12, "middle", yLabel)
	d.WriteString(`</g>`)
}

// mark draws the i'th mark, with its label lower than the last one's.
func (d *drawing) mark(i int, m Mark) {
	const lineHeight, lines = 12, 8
	at := d.x.at(m.X)
	anchor := "start"
	gap := 3.0
	if at > width*0.7 {
		anchor = "end"
		gap = -gap
	}
	fmt.Fprintf(d, `<path stroke="#8b949e" stroke-dasharray="3 4" d="M%.1f %gV%g"/>`, at, top, bottom)
	d.text(at+gap, top+float64(lineHeight*(1+i%lines)), anchor, m.Label)
}

func (d *drawing) series(points []Point, colour string, dots bool) {
	style := `stroke-width="1.8"`
	if dots {
		style = `stroke-width="4" opacity=".7"`
	}
	fmt.Fprintf(d, `<path fill="none" stroke="%s" %s d="`, colour, style)
	last := ""
	for i, p := range points {
		at := fmt.Sprintf("%.1f %.1f", d.x.at(p.X), d.y.at(p.Y))
		switch {
		case at == last:
		case dots:
			d.WriteString("M" + at + "h0")
		case i == 0:
			d.WriteString("M" + at)
		default:
			d.WriteString("L" + at)
		}
		last = at
	}
	d.WriteString(`"/>`)
}

// legend names the series below the frame, and returns the height of the whole image.
func (d *drawing) legend(all []Series) float64 {
	const dot, gap = 10, 16
	x := left
	y := height + legendLine - 4
	for i, s := range all {
		length := dot + letterWidth*float64(len(s.Name))
		if x > left && x+length > right {
			x = left
			y += legendLine
		}
		fmt.Fprintf(d, `<circle cx="%.1f" cy="%.1f" r="4" fill="%s"/>`, x, y-4, colour(i))
		d.text(x+dot, y, "start", s.Name)
		x += length + gap
	}
	return y + legendLine/2
}

func (d *drawing) text(x, y float64, anchor, text string) {
	fmt.Fprintf(d, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`, x, y, anchor, template.HTMLEscapeString(text))
}
