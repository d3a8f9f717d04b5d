package bitmap

import (
	"image"
	"image/color"
)

// fromVideoRange converts the colours of a lossy WebP file, and returns any other picture as it is. Such a file has the range of
// BT.601, where black is 16 and white is 235, but Go's types would convert it as JPEG's range of 0 to 255.
func fromVideoRange(picture image.Image) image.Image {
	planes, isLossy := picture.(*image.YCbCr)
	translucent, hasAlpha := picture.(*image.NYCbCrA)
	if hasAlpha {
		planes = &translucent.YCbCr
	} else if !isLossy {
		return picture
	}
	level := func(value float64) uint8 { return uint8(min(max(value+0.5, 0), 255)) }
	converted := image.NewNRGBA(planes.Rect)
	for y := planes.Rect.Min.Y; y < planes.Rect.Max.Y; y++ {
		for x := planes.Rect.Min.X; x < planes.Rect.Max.X; x++ {
			c := planes.YCbCrAt(x, y)
			luma := (float64(c.Y) - 16) * 255 / 219
			blue := float64(c.Cb) - 128
			red := float64(c.Cr) - 128
			pixel := color.NRGBA{R: level(luma + 1.596*red), G: level(luma - 0.392*blue - 0.813*red), B: level(luma + 2.017*blue), A: 255}
			if hasAlpha {
				pixel.A = translucent.A[translucent.AOffset(x, y)]
			}
			converted.SetNRGBA(x, y, pixel)
		}
	}
	return converted
}
