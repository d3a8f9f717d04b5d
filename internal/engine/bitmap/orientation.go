package bitmap

import (
	"bytes"
	"encoding/binary"
	"image"

	"github.com/disintegration/imaging"
)

// exifPrefix begins the Exif data of a JPEG file. Some converters copy it into a PNG file too.
const exifPrefix = "Exif\x00\x00"

// exifInJPEG returns a file's Exif data, whichever of its segments has that. It returns nil if there is none.
func exifInJPEG(file []byte) []byte {
	const signatureBytes, padding, startOfScan, app1 = 2, 0xff, 0xda, 0xe1
	for rest := file[signatureBytes:]; len(rest) >= 4 && rest[0] == 0xff && rest[1] != startOfScan; {
		if rest[1] == padding {
			rest = rest[1:]
			continue
		}
		end := min(2+max(int(binary.BigEndian.Uint16(rest[2:])), 2), len(rest))
		if exif, isExif := bytes.CutPrefix(rest[4:end], []byte(exifPrefix)); isExif && rest[1] == app1 {
			return exif
		}
		rest = rest[end:]
	}
	return nil
}

// exifInPNG is like exifInJPEG, for the chunks of a PNG file.
func exifInPNG(file []byte) []byte {
	const signatureBytes, headBytes, sumBytes = 8, 8, 4
	for rest := file[signatureBytes:]; len(rest) >= headBytes+sumBytes; {
		end := headBytes + min(int64(binary.BigEndian.Uint32(rest)), int64(len(rest)-headBytes-sumBytes))
		if string(rest[4:headBytes]) == "eXIf" {
			return bytes.TrimPrefix(rest[headBytes:end], []byte(exifPrefix))
		}
		rest = rest[end+sumBytes:]
	}
	return nil
}

// orientationIn returns the orientation that Exif data states, from 1 to 8. It returns zero if it states none.
func orientationIn(exif []byte) uint16 {
	const headBytes, entryBytes, orientationTag = 8, 12, 0x0112
	if len(exif) < headBytes {
		return 0
	}
	var order binary.ByteOrder = binary.BigEndian
	if exif[0] == 'I' {
		order = binary.LittleEndian
	}
	directory := exif[min(int64(order.Uint32(exif[4:])), int64(len(exif)-2)):]
	entries := directory[2:]
	for count := order.Uint16(directory); count > 0 && len(entries) >= entryBytes; count-- {
		if order.Uint16(entries) == orientationTag {
			return order.Uint16(entries[8:])
		}
		entries = entries[entryBytes:]
	}
	return 0
}

// upright turns or mirrors a picture as its Exif data says.
func upright(picture image.Image, exif []byte) image.Image {
	turns := map[uint16]func(image.Image) *image.NRGBA{
		2: imaging.FlipH, 3: imaging.Rotate180, 4: imaging.FlipV, 5: imaging.Transpose, 6: imaging.Rotate270, 7: imaging.Transverse, 8: imaging.Rotate90,
	}
	if turn, ok := turns[orientationIn(exif)]; ok {
		return turn(picture)
	}
	return picture
}
