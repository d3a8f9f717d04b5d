package api

import "testing"

func TestAValueOfTheWrongTypeIsRefusedInTheRequestsOwnTerms(t *testing.T) {
	type settings struct {
		MaxTokens int `json:"max_tokens"`
	}
	var request struct {
		settings
		Stream bool `json:"stream"`
	}
	for body, want := range map[string]string{
		`{"max_tokens": 1.5}`: "the field max_tokens cannot take this JSON number 1.5",
		`{"stream": "yes"}`:   "the field stream cannot take this JSON string",
	} {
		if err := Unmarshal([]byte(body), &request); err == nil || err.Error() != want {
			t.Errorf("%s gives %v; want %s", body, err, want)
		}
	}
}
