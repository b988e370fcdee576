export const MENU_PROMPT = "Press 1 for sales or 2 for support, or say what you need.";
export const FALLBACK_QUEUE = "operator";
export const MAX_ATTEMPT_COUNT = 2;
export const GATHER_TIMEOUT_MS = 5000;

export const RULES = [
  { digit: "1", keywords: /\b(buy|price|sales)\b/i, queue: "sales" },
  { digit: "2", keywords: /\b(broken|help|support)\b/i, queue: "support" },
];
