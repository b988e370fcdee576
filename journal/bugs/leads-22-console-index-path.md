# `/console/index.html` showed an empty page

- **Found by:** a review of the console (a model), by reading.
- **Cause:** The page's URLs are relative to the root, so there they named `/console/console/`.
- **Fix:** That path redirects to the root, by a relative URL that keeps a proxy's prefix.
- **Test:** `console.test.ts`: "works behind a proxy's path prefix".
