// Package caches finds a swarm's models among the files that other programs have downloaded. It only reads.
package caches

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

// Folders returns where Ollama, LM Studio, llama.cpp and Hugging Face may keep this user's models. It gives the usual places
// as well as any that a setting names, since models may have been downloaded before that was set.
func Folders() (folders []string) {
	add := func(base string, below ...string) {
		if path := filepath.Join(base, filepath.Join(below...)); base != "" && !slices.Contains(folders, path) {
			folders = append(folders, path)
		}
	}
	home, _ := os.UserHomeDir() // It is empty if the user has none.
	cache, _ := os.UserCacheDir()

	add(os.Getenv("OLLAMA_MODELS"))
	add(home, ".ollama", "models")
	if runtime.GOOS == "linux" {
		add("/usr/share/ollama/.ollama/models") // Ollama's installer runs it as a user of its own.
	}

	for _, studio := range studioHomes(home) {
		var settings struct {
			DownloadsFolder string `json:"downloadsFolder"`
		}
		text, _ := os.ReadFile(filepath.Join(studio, "settings.json"))
		_ = json.Unmarshal(text, &settings) // Without the settings, the usual place remains.
		add(settings.DownloadsFolder)
		add(studio, "models")
	}

	add(os.Getenv("LLAMA_CACHE"))
	add(cache, "llama.cpp")

	add(os.Getenv("HF_HUB_CACHE"))
	add(os.Getenv("HUGGINGFACE_HUB_CACHE"))
	add(os.Getenv("HF_HOME"), "hub")
	add(os.Getenv("XDG_CACHE_HOME"), "huggingface", "hub")
	add(home, ".cache", "huggingface", "hub")
	return folders
}

// studioHomes returns the folders in which LM Studio may keep its settings and its models.
func studioHomes(home string) []string {
	if home == "" {
		return nil
	}
	homes := []string{filepath.Join(home, ".lmstudio"), filepath.Join(home, ".cache", "lm-studio")}
	pointer, _ := os.ReadFile(filepath.Join(home, ".lmstudio-home-pointer")) // Most users have none.
	if path := strings.TrimSpace(string(pointer)); filepath.IsAbs(path) {
		homes = append(homes, path)
	}
	return homes
}
