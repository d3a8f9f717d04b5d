package main

import "testing"

func TestAWordForYesOrNoIsNotAModelToMirror(t *testing.T) {
	for typed, want := range map[string]string{
		"off": "false", "No": "false", "none": "false", "false": "false",
		"on": "true", "YES": "true", "all": "true", "true": "true",
		"qwen3, glm": "qwen3,glm",
	} {
		var f mirrorFlag
		if err := f.Set(typed); err != nil || f.String() != want {
			t.Errorf("%q gives %q and %v; want %q", typed, f.String(), err, want)
		}
	}
}
