package endpoint

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestGuard(t *testing.T) {
	const local = "127.0.0.1:8080"
	for _, tc := range []struct {
		name, key, host, headers string
		want                     int
	}{
		{"a program", "", local, "", 200},
		{"by name", "", "LocalHost:8080", "", 200},
		{"over IPv6", "", "[::1]:8080", "", 200},
		{"our own page", "", local, "Origin=http://127.0.0.1:8080", 200},
		{"a link from elsewhere", "", local, "Sec-Fetch-Site=cross-site,Sec-Fetch-Dest=document", 200},
		{"another site's script", "", local, "Origin=https://evil.example", 403},
		{"another local server's page", "", local, "Origin=http://127.0.0.1:3000", 403},
		{"a sandboxed page", "", local, "Origin=null", 403},
		{"another site's frame", "", local, "Sec-Fetch-Site=cross-site,Sec-Fetch-Dest=iframe", 403},
		{"a name pointed at loopback", "", "evil.example:8080", "Origin=http://evil.example:8080", 403},
		{"a name that looks local", "", "localhost.evil.example", "", 403},
		{"the key", "k", "nas.example", "Authorization=Bearer k", 200},
		{"the key as a password", "k", "nas.example", "Authorization=Basic dXU6aw==", 200},
		{"the key in Anthropic's header", "k", local, "X-Api-Key=k", 200},
		{"no key", "k", local, "", 401},
		{"a wrong key", "k", local, "Authorization=Bearer kk", 401},
		{"a remembered password on another site", "k", "nas.example", "Authorization=Basic dXU6aw==,Origin=https://evil.example", 403},
	} {
		t.Run(tc.name, func(t *testing.T) {
			r, w := httptest.NewRequest(http.MethodGet, "/", nil), httptest.NewRecorder()
			r.Host = tc.host
			for header := range strings.SplitSeq(tc.headers, ",") {
				name, value, _ := strings.Cut(header, "=")
				r.Header.Set(name, value)
			}
			var reached bool
			newGuard(Access{Key: tc.key}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { reached = true })).ServeHTTP(w, r)
			if w.Code != tc.want || reached != (tc.want == http.StatusOK) {
				t.Errorf("got %d %s", w.Code, w.Body)
			}
		})
	}
}

func TestAnAllowedOriginGetsOnlyTheChatAPIs(t *testing.T) {
	g := newGuard(Access{Key: "k", Origins: []string{"https://*.friend.example"}}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, tc := range []struct {
		origin, path, key string
		want              int
	}{
		{"https://chat.friend.example", "/v1/models", "k", 200},
		{"https://chat.friend.example", "/api/tags", "k", 200},
		{"https://chat.friend.example", "/v1/models", "", 401},
		{"https://chat.friend.example", "/v1/models/owner/name", "k", 200},
		{"https://chat.friend.example", "/api/delete", "k", 403},
		{"https://chat.friend.example", "/api/pull", "k", 403},
		{"https://chat.friend.example", "/ui/remove", "k", 403},
		{"https://chat.friend.example", "/ui/donation", "k", 403},
		{"https://chat.friend.example", "/v1/models/../../api/delete", "k", 403},
		{"https://chat.friend.example", "/ui/map", "k", 403},
		{"https://chat.friend.example", "/v1/../ui/map", "k", 403},
		{"https://evil.example", "/v1/models", "k", 403},
	} {
		r, w := httptest.NewRequest(http.MethodGet, tc.path, nil), httptest.NewRecorder()
		r.Header = http.Header{"Origin": {tc.origin}, "X-Api-Key": {tc.key}}
		g.ServeHTTP(w, r)
		if readable := w.Header().Get("Access-Control-Allow-Origin") == tc.origin; w.Code != tc.want || readable == (tc.want == 403) {
			t.Errorf("%+v: got %d %v", tc, w.Code, w.Header())
		}
	}
}

func TestListeningBeyondLoopbackNeedsAKey(t *testing.T) {
	if _, err := Listen(":0", Access{}, http.NotFoundHandler()); !errors.Is(err, ErrNeedsKey) {
		t.Errorf("got %v", err)
	}
	s, err := Listen(":0", Access{Key: "secret"}, http.NotFoundHandler())
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	response, err := http.Get(s.URL())
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if response.StatusCode != http.StatusUnauthorized {
		t.Errorf("got %s", response.Status)
	}
}

func TestARefusalHasItsAPIsOwnForm(t *testing.T) {
	for _, tc := range []struct {
		path   string
		header http.Header
		want   string
	}{
		{"/v1/chat/completions", nil, `"code":"invalid_api_key"`},
		{"/v1/messages", nil, `"type":"authentication_error"},"type":"error"`},
		{"/v1/messages", http.Header{"Origin": {"https://evil.example"}}, `"type":"permission_error"`},
		{"/v1/models", http.Header{"Anthropic-Version": {"2023-06-01"}}, `"type":"authentication_error"`},
		{"/api/chat", nil, `{"error":"the API key`},
		{"/ui/state", nil, `{"error":{"code"`},
	} {
		r := httptest.NewRequest(http.MethodPost, tc.path, nil)
		r.Header = tc.header
		w := httptest.NewRecorder()
		newGuard(Access{Key: "k"}, http.NotFoundHandler()).ServeHTTP(w, r)
		if !strings.Contains(w.Body.String(), tc.want) {
			t.Errorf("%s: got %s", tc.path, w.Body)
		}
	}
}

// Over plain HTTP to another machine, browsers send no Sec-Fetch-Site, and no Origin with a GET.
func TestAnotherSiteCannotUseARememberedPasswordOverPlainHTTP(t *testing.T) {
	for name, tc := range map[string]struct {
		headers map[string]string
		want    int
	}{
		"another site's picture":      {map[string]string{"Referer": "http://evil.example/"}, 403},
		"one that hides its address":  {nil, 403},
		"a page on another port":      {map[string]string{"Referer": "http://nas.example:3000/"}, 403},
		"our own page":                {map[string]string{"Referer": "http://nas.example:4180/"}, 200},
		"a link from elsewhere":       {map[string]string{"Referer": "http://evil.example/", "Upgrade-Insecure-Requests": "1"}, 200},
		"a program":                   {map[string]string{"User-Agent": "curl/8"}, 200},
		"PowerShell":                  {map[string]string{"User-Agent": "Mozilla/5.0 (Windows NT 10.0; en-US) PowerShell/7.4.0"}, 200},
		"a monitor":                   {map[string]string{"User-Agent": "Mozilla/5.0 (compatible; Monitor/2.0)"}, 200},
		"a script that knows the key": {map[string]string{"Authorization": "Bearer k"}, 200},
	} {
		r := httptest.NewRequest(http.MethodGet, "http://nas.example:4180/ui/map", nil)
		r.SetBasicAuth("u", "k")
		r.Header.Set("User-Agent", "Mozilla/5.0 (X11; Linux x86_64)")
		for name, value := range tc.headers {
			r.Header.Set(name, value)
		}
		w := httptest.NewRecorder()
		newGuard(Access{Key: "k"}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(w, r)
		if w.Code != tc.want {
			t.Errorf("%s: got %d %s", name, w.Code, w.Body)
		}
	}
}

func TestTheRightKeyAndSiteAreLetInHoweverTheyCome(t *testing.T) {
	g := newGuard(Access{Key: "k", Origins: []string{"https://chat.example/"}}, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	for _, tc := range []struct {
		header http.Header
		want   int
	}{
		{http.Header{"X-Api-Key": {"k"}, "Authorization": {"Bearer other"}}, 200},
		{http.Header{"X-Api-Key": {"k"}, "Authorization": {"Basic YTpi"}}, 200},
		{http.Header{"X-Api-Key": {"other"}, "Authorization": {"Bearer k"}}, 200},
		{http.Header{"X-Api-Key": {"other"}, "Authorization": {"Bearer other"}}, 401},
		{http.Header{"X-Api-Key": {"k"}, "Origin": {"https://chat.example"}}, 200},
	} {
		r, w := httptest.NewRequest(http.MethodGet, "/v1/models", nil), httptest.NewRecorder()
		r.Header = tc.header
		if g.ServeHTTP(w, r); w.Code != tc.want {
			t.Errorf("%+v: got %d", tc, w.Code)
		}
	}
}
