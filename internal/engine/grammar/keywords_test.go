package grammar

import "testing"

func TestKeywordArgumentsAreReadAsPythonReadsThem(t *testing.T) {
	for text, want := range map[string]string{
		`() rest`:                              `{}`,
		`(a='x=(1)', b = None,) rest`:          `{"a": "x=(1)", "b": null}`,
		`(a={"k": [1, True]}, b="\"\n") rest`:  `{"a": {"k": [1, true]}, "b": "\"\n"}`,
		`(1) rest`:                             "",
		`(a=1 b=2) rest`:                       "",
		`(a=b) rest`:                           "",
		`(a=(1, 2)) rest`:                      "",
		`(a={k=1}) rest`:                       `{"a": {"k": 1}}`,
		`(a="the reply ends before this) rest`: "",
		`(a=1`:                                 "",
	} {
		object, rest, ok := CutKeywords(text)
		if ok != (want != "") || (ok && (object != want || rest != " rest")) {
			t.Errorf("%s gave %s, %q and %v", text, object, rest, ok)
		}
	}
}
