package httpd

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/kestrel-commons/kestrel/internal/engine"
	"github.com/kestrel-commons/kestrel/internal/engine/llama/llamatest"
	"github.com/kestrel-commons/kestrel/internal/node/chatter"
)

func TestAPictureReachesTheEngineFromWhereverItStands(t *testing.T) {
	want := llamatest.Picture(1)
	data := base64.StdEncoding.EncodeToString(want.File)
	block := fmt.Sprintf(`{"type": "image", "source": {"type": "base64", "media_type": "image/png", "data": %q}}`, data)
	input := fmt.Sprintf(`{"type": "input_image", "image_url": "data:image/png;base64,%s"}`, data)
	for _, test := range []struct {
		path, fields   string
		needed, coarse bool
	}{
		{chatPath, messages(from("user", `{"type": "image_url", "image_url": {"url": "data:image/png;base64,`+data+`", "detail": "low"}}`)), true, true},
		{messagesPath, messages(from("user", block), `{"role": "system", "content": "Be brief."}`), true, false},
		{messagesPath, messages(from("user", block), question), false, false},
		{messagesPath, messages(question, used("1", "f", "["+block+"]")), false, false},
		{responsesPath, items(from("system", input), question), false, false},
		{responsesPath, items(question, `{"type": "function_call", "name": "f"}`, `{"type": "function_call_output", "output": [`+input+`]}`), false, false},
		{ollamaPath, messages(`{"role": "user", "content": "Look.", "images": ["` + data + `"]}`), true, false},
	} {
		var got []engine.Picture
		w := postFields(handler(chatFunc(func(_ context.Context, req engine.Request, _ chatter.Callbacks) error {
			for _, m := range req.Messages {
				if len(m.Pictures) > 0 && strings.Contains(m.Content, m.Pictures[0].Mark()) {
					got = append(got, m.Pictures...)
				}
			}
			return nil
		})), test.path, test.fields)
		want.Coarse = test.coarse
		if w.Code != http.StatusOK || len(got) != 1 || got[0].Mark() != want.Mark() || got[0].Needed != test.needed {
			t.Errorf("%s %.90s: got %d %s, and the engine %v", test.path, test.fields, w.Code, w.Body, got)
		}
	}
	for address, reason := range map[string]string{"https://pictures.example/a.png": "fetches nothing", data[:400]: "cut short", "AAAA": "not in PNG"} {
		w := postFields(handler(says(nil)), chatPath, messages(from("user", `{"type": "image_url", "image_url": "`+address+`"}`)))
		if w.Code != http.StatusBadRequest || !strings.Contains(w.Body.String(), reason) {
			t.Errorf("%.40s: got %d %s", address, w.Code, w.Body)
		}
	}
}
