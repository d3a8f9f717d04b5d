package units

import "testing"

func TestBytes(t *testing.T) {
	for text, want := range map[string]Bytes{"0": 0, "512": 512, "20GB": 20 * GB, "1.5 mb": 1500 * KB, "1KiB": 1024, "2,500MB": 2500 * MB} {
		var got Bytes
		if err := got.Set(text); err != nil || got != want {
			t.Errorf("Set(%q) = %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "lots", "-1GB", "20 parsecs", "10EB", "2,5GB", "0,500GB", "1,2345MB"} {
		if err := new(Bytes).Set(text); err == nil {
			t.Errorf("Set(%q) succeeded", text)
		}
	}
}

func TestBytesPerS(t *testing.T) {
	for text, want := range map[string]BytesPerS{
		"0": 0, "500000": 5e5, "2MB": 2e6, "2MB/s": 2e6, "20Mbit": 2.5e6, "20Mbit/s": 2.5e6, "1Gbps": 125e6, "1bit": 1,
	} {
		var got BytesPerS
		if err := got.Set(text); err != nil || got != want {
			t.Errorf("Set(%q) = %d, %v; want %d", text, got, err, want)
		}
	}
	// Ambiguous rates must be refused. Some people write 5Mb/s for bits and others for bytes, and a
	// wrong guess would allow eight times the intended limit.
	for _, text := range []string{"fast", "5Mb/s", "5mb", "5", "0.5", "1000", "1,5Mbit"} {
		if err := new(BytesPerS).Set(text); err == nil {
			t.Errorf("Set(%q) succeeded", text)
		}
	}
}
