"use strict";

const refreshIntervalMilliseconds = 2000;
const requestTimeoutMilliseconds = 5000;

// The server renders and escapes all content; this script only replaces it.
async function refreshPage() {
  let isStale = true;
  try {
    // location.origin omits credentials in the page's URL, which fetch refuses.
    const response = await fetch(location.origin + location.pathname, { signal: AbortSignal.timeout(requestTimeoutMilliseconds) });
    if (response.ok) {
      const page = new DOMParser().parseFromString(await response.text(), "text/html");
      if (getSelection().isCollapsed) { // A replacement would discard the selection.
        document.querySelector("main").replaceWith(page.querySelector("main"));
      }
      document.title = page.title;
      isStale = false;
    }
  } catch {
    // The notice below reports every failure.
  }
  document.getElementById("stale").hidden = !isStale;
  if (isStale) {
    document.title = "Out of date · sharevault";
  }
  setTimeout(refreshPage, refreshIntervalMilliseconds);
}

setTimeout(refreshPage, refreshIntervalMilliseconds);
