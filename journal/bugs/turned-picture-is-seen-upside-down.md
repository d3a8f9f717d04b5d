# A picture that viewers turn upright reached the model sideways or upside down

**Fixed.**

**Found by** an outside test of reports from users of other servers.

**How it showed.** SmolVLM said that the top of a picture was blue, where a browser shows red. The file was a PNG with an `eXIf` chunk, or a JPEG whose XMP came before its Exif.

**Cause.** The library's `AutoOrientation` reads only JPEG, and only its first APP1 segment.

**Fix.** Package `bitmap` finds the Exif data in any segment or chunk, and applies its orientation. A WebP's is still left alone, as Chromium leaves it.

**Cost.** None.

**Test.** `TestAnOrientationIsFoundWhereverAFileHasIt` and `FuzzOrientation`.
