package result

import (
	"errors"
	"fmt"
	"html"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// The plot area, in SVG pixels.
const plotLeft, plotRight, plotTop, plotBottom = 70, 570, 20, 380

// logAxis maps values to pixels logarithmically.
type logAxis struct {
	minValue, maxValue   float64
	firstPixel, endPixel float64
}

func newLogAxis(values []float64, firstPixel, endPixel float64) logAxis {
	const margin = 1.5
	return logAxis{slices.Min(values) / margin, slices.Max(values) * margin, firstPixel, endPixel}
}

func (a logAxis) getPixel(value float64) float64 {
	return a.firstPixel + (a.endPixel-a.firstPixel)*math.Log(value/a.minValue)/math.Log(a.maxValue/a.minValue)
}

func (a logAxis) getTicks() (ticks []float64) {
	for exponent := int(math.Floor(math.Log10(a.minValue))); math.Pow10(exponent) <= a.maxValue; exponent++ {
		for _, factor := range []float64{1, 2, 5} {
			if tick := factor * math.Pow10(exponent); tick >= a.minValue && tick <= a.maxValue {
				ticks = append(ticks, tick)
			}
		}
	}
	return ticks
}

// WritePlot draws delivery p99 against the rate as SVG. Results with the same label form one series:
// each load step is a point, and the line joins the worst point of each rate.
func WritePlot(output io.Writer, results []*Result) error {
	series := map[string]map[int][]float64{}
	rates, latencies := []float64{}, []float64{CapacityLimitMillis}
	for _, result := range results {
		for _, step := range result.Steps {
			if step.Name != LoadStepName || step.Rate <= 0 || step.Delivery.P99Millis <= 0 {
				continue
			}
			if series[result.Label] == nil {
				series[result.Label] = map[int][]float64{}
			}
			series[result.Label][step.Rate] = append(series[result.Label][step.Rate], step.Delivery.P99Millis)
			rates, latencies = append(rates, float64(step.Rate)), append(latencies, step.Delivery.P99Millis)
		}
	}
	if len(rates) == 0 {
		return errors.New("the results have no load step with deliveries")
	}
	xAxis, yAxis := newLogAxis(rates, plotLeft, plotRight), newLogAxis(latencies, plotBottom, plotTop)
	var svg strings.Builder
	svg.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 800 430" font-family="sans-serif" font-size="12">
<rect width="800" height="430" fill="white"/>
<text x="320" y="420" text-anchor="middle">writes per second</text>
<text transform="translate(16 200) rotate(-90)" text-anchor="middle">delivery p99 (ms)</text>
`)
	writeGrid(&svg, xAxis, yAxis)
	colors := []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}
	for index, label := range slices.Sorted(maps.Keys(series)) {
		color, points := colors[index%len(colors)], ""
		for _, rate := range slices.Sorted(maps.Keys(series[label])) {
			x := xAxis.getPixel(float64(rate))
			points += fmt.Sprintf("%.1f,%.1f ", x, yAxis.getPixel(slices.Max(series[label][rate])))
			for _, latency := range series[label][rate] {
				fmt.Fprintf(&svg, `<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`+"\n", x, yAxis.getPixel(latency), color)
			}
		}
		fmt.Fprintf(&svg, `<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`+"\n", points, color)
		fmt.Fprintf(&svg, `<text x="%d" y="%d" fill="%s">%s</text>`+"\n", plotRight+12, plotTop+12+18*index, color, html.EscapeString(label))
	}
	_, err := io.WriteString(output, svg.String()+"</svg>\n")
	return err
}

func writeGrid(svg *strings.Builder, xAxis, yAxis logAxis) {
	for _, tick := range xAxis.getTicks() {
		fmt.Fprintf(svg, `<path d="M%.1f %dV%d" stroke="#ddd"/><text x="%.1[1]f" y="%[4]d" text-anchor="middle">%.6g</text>`+"\n",
			xAxis.getPixel(tick), plotTop, plotBottom, plotBottom+16, tick)
	}
	for _, tick := range yAxis.getTicks() {
		fmt.Fprintf(svg, `<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1[2]f" dy="4" text-anchor="end">%.6[5]g</text>`+"\n",
			plotLeft, yAxis.getPixel(tick), plotRight, plotLeft-6, tick)
	}
	fmt.Fprintf(svg, `<path d="M%d %.1fH%d" stroke="#555" stroke-dasharray="5"/><text x="%d" y="%.1[2]f" dy="-4" fill="#555">capacity limit</text>`+"\n",
		plotLeft, yAxis.getPixel(CapacityLimitMillis), plotRight, plotLeft+4)
}
