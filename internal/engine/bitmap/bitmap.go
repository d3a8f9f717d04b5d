// Package bitmap reads pictures as people save them. It is written in Go, so that no decoder in C meets a stranger's file.
package bitmap

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/color"
	"slices"

	"github.com/disintegration/imaging"
	_ "golang.org/x/image/webp" // This registers its decoder.
)

// maxPixels is enough for the cameras of phones. Decoding a picture of that size takes about 500 MB.
const maxPixels = 8192 * 6400

// maxRatio limits how much longer than wide a picture may be. Some projectors scale the short side to their own size.
const maxRatio = 200

// Check returns an error if a file's header shows that Decode would refuse it. It takes no time to speak of.
func Check(file []byte) error {
	size, format, err := image.DecodeConfig(bytes.NewReader(file))
	switch {
	case !slices.Contains([]string{"png", "jpeg", "gif", "webp", "bmp"}, format):
		return errors.New("it is not in PNG, JPEG, GIF, WebP or BMP; save it as one of those")
	case err != nil:
		return damaged(err)
	case int64(size.Width)*int64(size.Height) > maxPixels:
		return fmt.Errorf("it has %d by %d pixels, and the limit is %d million in all; shrink it", size.Width, size.Height, maxPixels/1_000_000)
	case max(size.Width, size.Height) >= maxRatio*min(size.Width, size.Height):
		return fmt.Errorf("it has %d by %d pixels, which is too narrow; cut it into parts", size.Width, size.Height)
	}
	return nil
}

func damaged(err error) error { return fmt.Errorf("its file is cut short or damaged (%w)", err) }

// Decode returns a picture as a viewer would show it: upright, and on white where it is transparent. Of an animation it returns
// the first frame.
func Decode(file []byte) (*image.NRGBA, error) {
	if err := Check(file); err != nil {
		return nil, err
	}
	picture, format, err := image.Decode(bytes.NewReader(file))
	if err != nil {
		return nil, damaged(err)
	}
	switch format {
	case "jpeg":
		picture = upright(picture, exifInJPEG(file))
	case "png":
		picture = upright(picture, exifInPNG(file))
	case "bmp":
		ignoreUnusedAlpha(picture)
	case "gif":
		picture = onCanvas(picture, file)
	case "webp":
		picture = fromVideoRange(picture)
	}
	size := picture.Bounds().Size()
	return imaging.Overlay(imaging.New(size.X, size.Y, color.White), picture, image.Point{}, 1), nil
}

// ignoreUnusedAlpha makes a BMP opaque if it has an alpha of zero everywhere. Many programs leave that byte unused.
func ignoreUnusedAlpha(picture image.Image) {
	p, hasAlpha := picture.(*image.NRGBA)
	if !hasAlpha {
		return
	}
	for alpha := 3; alpha < len(p.Pix); alpha += 4 {
		if p.Pix[alpha] != 0 {
			return
		}
	}
	for alpha := 3; alpha < len(p.Pix); alpha += 4 {
		p.Pix[alpha] = 255
	}
}

// onCanvas puts the first frame of a GIF, which may be smaller than the picture, in its place.
func onCanvas(frame image.Image, file []byte) image.Image {
	canvas, _, _ := image.DecodeConfig(bytes.NewReader(file)) // Check has read that.
	return imaging.Paste(imaging.New(canvas.Width, canvas.Height, color.Transparent), frame, frame.Bounds().Min)
}

// RGB shrinks a picture until neither side is longer than maxSide. It returns three bytes for each pixel, row by row.
func RGB(picture *image.NRGBA, maxSide int) (pixels []byte, size image.Point) {
	if size = picture.Bounds().Size(); max(size.X, size.Y) > maxSide {
		picture = imaging.Fit(picture, maxSide, maxSide, imaging.CatmullRom)
	}
	pixels = make([]byte, 0, len(picture.Pix)/4*3)
	for pixel := range slices.Chunk(picture.Pix, 4) {
		pixels = append(pixels, pixel[:3]...)
	}
	return pixels, picture.Bounds().Size()
}
