package httprange

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestNamesAndPagesOnTheHub(t *testing.T) {
	repos := map[string][]string{
		"many": {
			"README.md", "M-IQ4_K_M.gguf", "M-Q4_K_M.gguf", "M-Q4_K.gguf", "mmproj-F16.gguf", "imatrix_M.gguf", "M.f16.gguf",
			"Q8_0/M-Q8_0-00010-of-00010.gguf", "Q8_0/M-Q8_0-00002-of-00010.gguf", "Q8_0/M-Q8_0-00001-of-00010.gguf",
		},
		"one":   {"model.gguf", "mmproj-model.gguf", "model.imatrix.gguf"},
		"sizes": {"S-Q4_K_M.gguf", "L-Q4_K_M.gguf"},
		"heads": {"MTP/mtp-H-Q4_K_M.gguf", "H-mtp-Q8_0.gguf", "eagle3-H-Q8_0.gguf", "dflash-H-Q8_0.gguf", "dspark-H-Q8_0.gguf", "H-MTP-Q8_0.gguf"},
		"draft": {"dflash-D-Q4_K_M.gguf"},
		"odd":   {"100% #1.gguf"},
		"plain": {"model.safetensors"},
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /api/models/me/{repo}/revision/{revision}", func(w http.ResponseWriter, r *http.Request) {
		var siblings []map[string]string
		for _, file := range repos[r.PathValue("repo")] {
			siblings = append(siblings, map[string]string{"rfilename": file})
		}
		if siblings == nil || r.Header.Get("Authorization") != "Bearer secret" {
			w.WriteHeader(http.StatusUnauthorized)
		}
		json.NewEncoder(w).Encode(map[string]any{"siblings": siblings})
	})
	mux.HandleFunc("HEAD /me/{repo}/resolve/{revision}/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Repo-Commit", map[string]string{"main": "aa", "v2": "bb", "refs/pr/1": "cc"}[r.PathValue("revision")])
	})
	hub := httptest.NewServer(mux)
	defer hub.Close()
	client := NewClient(Config{Hub: Hub{Endpoint: hub.URL, Token: "secret"}})
	defer client.Close()

	const firstOfTen = "/Q8_0/M-Q8_0-00001-of-00010.gguf"
	for name, want := range map[string]string{
		"hf:me/many:Q4_K_M":     "/me/many/resolve/aa/M-Q4_K_M.gguf",
		"hf:me/many:q4_k":       "/me/many/resolve/aa/M-Q4_K.gguf",
		"hf:me/many:F16":        "/me/many/resolve/aa/M.f16.gguf",
		"hf:me/many@v2:Q8_0":    "/me/many/resolve/bb" + firstOfTen,
		"hf:me/many":            "/me/many/resolve/aa/M-Q4_K_M.gguf",
		"hf:me/one":             "/me/one/resolve/aa/model.gguf",
		"hf:me/many/M.f16.gguf": "/me/many/resolve/aa/M.f16.gguf",

		hub.URL + "/me/many/":                                                  "/me/many/resolve/aa/M-Q4_K_M.gguf",
		"https://hf.co/me/many:Q4_K":                                           "/me/many/resolve/aa/M-Q4_K.gguf",
		"https://huggingface.co/me/many/tree/v2/Q8_0":                          "/me/many/resolve/bb" + firstOfTen,
		"https://huggingface.co/me/many/blob/v2/M-Q4_K.gguf":                   "/me/many/resolve/bb/M-Q4_K.gguf",
		"https://huggingface.co/me/many?show_file_info=M-Q4_K.gguf":            "/me/many/resolve/aa/M-Q4_K.gguf",
		"https://huggingface.co/me/many/resolve/main/M.f16.gguf?download=true": "/me/many/resolve/aa/M.f16.gguf",
		"https://example.org/me/many":                                          "https://example.org/me/many",

		"https://huggingface.co/me/many/raw/v2/M-Q4_K.gguf":   "/me/many/resolve/bb/M-Q4_K.gguf",
		"https://huggingface.co/me/many/blame/v2/M-Q4_K.gguf": "/me/many/resolve/bb/M-Q4_K.gguf",
		"https://huggingface.co/me/many/commit/v2":            "/me/many/resolve/bb/M-Q4_K_M.gguf",
		"https://huggingface.co/me/many/tree/refs%2Fpr%2F1":   "/me/many/resolve/cc/M-Q4_K_M.gguf",
		"https://huggingface.co/me/many/discussions/1":        "which file to take",

		"hf:me/heads":      "/me/heads/resolve/aa/H-MTP-Q8_0.gguf",
		"hf:me/heads:Q8_0": "/me/heads/resolve/aa/H-MTP-Q8_0.gguf",
		"hf:me/draft":      `"hf:me/draft/dflash-D-Q4_K_M.gguf"`,
		"hf:me/odd":        "/me/odd/resolve/aa/100%25%20%231.gguf",

		"hf://models/me/many@v2/M-Q4_K.gguf": "/me/many/resolve/bb/M-Q4_K.gguf",
		"hf://me/many@refs/pr/1/M-Q4_K.gguf": "/me/many/resolve/cc/M-Q4_K.gguf",
		"hf:me/many@refs/pr/1:Q4_K":          "/me/many/resolve/cc/M-Q4_K.gguf",
		"hf:me/many/Q8_0/":                   "/me/many/resolve/aa" + firstOfTen,
		"hf.co/me/many:Q4_K":                 "/me/many/resolve/aa/M-Q4_K.gguf",
		"hf.co/me/many:latest":               "/me/many/resolve/aa/M-Q4_K_M.gguf",
		"huggingface.co/me/many:M.f16.gguf":  "/me/many/resolve/aa/M.f16.gguf",
		"https://huggingface.co/me/one.git":  "/me/one/resolve/aa/model.gguf",
		"hf://datasets/me/many/M-Q4_K.gguf":  "names only models",

		"hf:me/many:Q2_K": `"hf:me/many/M-Q4_K.gguf"`,
		"hf:me/sizes":     "2 of the repository's models have the quantisation Q4_K_M",
		"hf:me/plain":     "plain-GGUF",
		"hf:me/missing":   "check the name",
		"hf:me":           "not the name of a model",
	} {
		address, err := client.Locate(t.Context(), name)
		isFile := strings.HasPrefix(want, "/")
		if got := fmt.Sprint(address, err); !strings.Contains(got, want) || (isFile && address != hub.URL+want) {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func TestAQuantisationNeedNotEndItsFilesName(t *testing.T) {
	for want, files := range map[string][]string{
		"m-Q6_K-mtp.gguf": {"m-Q4_K_M.gguf", "m-Q6_K-mtp.gguf", "m-Q6_K_L.gguf"},
		"m-Q6_K.gguf":     {"m-Q6_K-mtp.gguf", "m-Q6_K.gguf"},
		"":                {"m-Q6_K-mtp.gguf", "m-Q6_K-v2.gguf"},
	} {
		if got, err := (hubName{quantisation: "Q6_K"}).choose(files); got != want {
			t.Errorf("got %q (%v), want %q", got, err, want)
		}
	}
}
