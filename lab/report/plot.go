package report

import (
	"fmt"
	"html/template"
	"math"
	"strings"
)

// The frame of every plot, in the units of its SVG view box.
const (
	plotWidth, plotHeight = 560.0, 300.0
	plotLeft, plotRight   = 52.0, plotWidth - 14
	plotTop, plotBottom   = 12.0, plotHeight - 40
)

// plot is a chart of lines or dots. The page's style sheet colours its series.
type plot struct {
	Title, Caption string
	xLabel, yLabel string
	dots           bool
	Series         []series
	marks          []Mark // upright lines
}

type series struct {
	Name   string
	points []point
}

type point struct{ x, y float64 }

// axis maps values to positions, between round numbers that enclose them.
type axis struct{ lo, hi, step, from, to float64 }

func newAxis(values []float64, from, to float64) axis {
	lo, hi := 0.0, 0.0
	for _, v := range values {
		lo, hi = min(lo, v), max(hi, v)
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

// SVG draws the plot.
func (p plot) SVG() template.HTML {
	var xs, ys []float64
	for _, s := range p.Series {
		for _, pt := range s.points {
			xs, ys = append(xs, pt.x), append(ys, pt.y)
		}
	}
	x, y := newAxis(xs, plotLeft, plotRight), newAxis(ys, plotBottom, plotTop)

	var b strings.Builder
	fmt.Fprintf(&b, `<svg viewBox="0 0 %g %g" role="img" aria-label="%s">`, plotWidth, plotHeight, template.HTMLEscapeString(p.Title))
	p.drawFrame(&b, x, y)
	for i, m := range p.marks {
		const lineHeight, lines = 12, 8
		at, anchor, gap := x.at(m.AtS), "start", 3.0
		if at > plotWidth*0.7 {
			anchor, gap = "end", -gap
		}
		fmt.Fprintf(&b, `<path class="mark" d="M%.1f %gV%g"/>`, at, plotTop, plotBottom)
		drawText(&b, at+gap, plotTop+float64(lineHeight*(1+i%lines)), anchor, m.What)
	}
	for i, s := range p.Series {
		class, command, dot := "line", "L", ""
		if p.dots {
			class, command, dot = "dots", "M", "h0"
		}
		fmt.Fprintf(&b, `<path class="%s s%d" d="`, class, i)
		for j, pt := range s.points {
			if j == 0 {
				b.WriteString("M")
			} else {
				b.WriteString(command)
			}
			fmt.Fprintf(&b, "%.1f %.1f%s", x.at(pt.x), y.at(pt.y), dot)
		}
		b.WriteString(`"/>`)
	}
	return template.HTML(b.String() + "</svg>") // all text in it has been escaped
}

func (p plot) drawFrame(b *strings.Builder, x, y axis) {
	for _, v := range x.ticks() {
		fmt.Fprintf(b, `<path class="grid" d="M%.1f %gV%g"/>`, x.at(v), plotTop, plotBottom)
		drawText(b, x.at(v), plotBottom+15, "middle", fmt.Sprintf("%.5g", v))
	}
	for _, v := range y.ticks() {
		fmt.Fprintf(b, `<path class="grid" d="M%g %.1fH%g"/>`, plotLeft, y.at(v), plotRight)
		drawText(b, plotLeft-6, y.at(v)+4, "end", fmt.Sprintf("%.5g", v))
	}
	drawText(b, (plotLeft+plotRight)/2, plotHeight-6, "middle", p.xLabel)
	b.WriteString(`<g transform="rotate(-90)">`)
	drawText(b, -(plotTop+plotBottom)/2, 12, "middle", p.yLabel)
	b.WriteString(`</g>`)
}

func drawText(b *strings.Builder, x, y float64, anchor, text string) {
	fmt.Fprintf(b, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`, x, y, anchor, template.HTMLEscapeString(text))
}
