import { saveToken } from "./api.js";
import { createElement } from "./dom.js";

/** @param {() => void} onSignedIn */
export function renderSignIn(onSignedIn) {
  const input = createElement("input", {
    type: "password",
    required: "",
    pattern: "\\s*[!-~]+\\s*",
    autocomplete: "off",
  });
  const form = createElement(
    "form",
    { class: "panel stack sign-in" },
    createElement("h1", {}, "Sign in"),
    createElement(
      "p",
      { class: "muted" },
      "Use a token with the scopes admin and events, such as the one in cluster.json.",
    ),
    createElement("label", {}, "Token", input),
    createElement("button", {}, "Sign in"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    saveToken(input.value.trim());
    onSignedIn();
  });
  return form;
}
