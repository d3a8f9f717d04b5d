"""B16: if a request has no tools, the recipient in a gpt-oss header reaches the content, or a call of the browser gives an empty answer, with status 200.

--control leaves the recipient out."""
from lib import *


def check():
    says = dict(user="<|channel|>¦final to=user¦<|message|>¦Hi", browser='<|channel|>¦analysis to=browser.search code¦<|message|>¦{"query": "a"}')
    got = replies(**{k: (GPTOSS, "<|channel|>¦final¦<|message|>¦Hi" if CONTROL else text, {}) for k, text in says.items()})
    wrong = {k: text for k, (status, text, _) in got.items() if status == 200 and (not text or "to=" in text)}
    return bool(wrong), f"these answers had markup or nothing as their content: {wrong}"


main(check)
