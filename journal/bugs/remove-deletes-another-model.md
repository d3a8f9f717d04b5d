# On the chat page, Remove deleted another model than the selected one

**Fixed.** It lost data.

**Found by** a trial of the pages in Chromium.

**How it showed.** With one model partly downloaded, the user paused Kestrel and selected a model that the machine had never opened. The page kept the first model's figures for half a minute, and Remove deleted the first model.

**Cause.** The page redrew a model's figures, and rebound its buttons, only when `ui/map` had answered, which waits for the manifest. One loop made every request, so everything else froze too.

**Fix.** `model.js` keeps all that is known of a model in one object, which is replaced in the very event that selects another. Answers go to the object that asked, and only the current one is drawn. Its requests are aborted with it, since stalled ones would use up a browser's six connections. Each request has its own loop.
Clearing the figures at each change was the smaller fix, but a late answer would have brought them back.

Two faults of the same kind went with it. A reload kept a new chat's draft but not its model, so Send downloaded another. And a reply of thousands of `>` made the renderer throw while the page loaded; such a reply is now shown as plain text.

**Cost.** None.

**Test.** `TestNothingOfTheLastModelIsLeftWhenAnotherIsSelected`, and the others in `selected_test.go`.
