package endpoint

import "testing"

func TestOnlyACleanPathCountsAsAChatAPI(t *testing.T) {
	for urlPath, want := range map[string]bool{"/v1/models": true, "/v1/models/m": true, "/ui/replies/../../v1/models": false} {
		if isChatAPI(urlPath) != want {
			t.Errorf("%s: got %v", urlPath, !want)
		}
	}
}
