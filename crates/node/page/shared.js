// What the parts of the page share. Everything from the node goes in as text nodes, never as markup.

export const byId = (id) => document.getElementById(id);
export const count = (number) => number.toLocaleString("en");
// A member can propose any time, and `Date` throws at the farthest.
export const utc = (ms) => ms >= Date.UTC(10000, 0) ? "after the year 9999"
  : `${new Date(ms).toISOString().slice(0, 19).replace("T", " ")} UTC`;
export const capital = (word) => word[0].toUpperCase() + word.slice(1).replaceAll("-", " ");

// A name with one of these would reverse itself, and the figures after it.
const TURNS = /[\u202a-\u202e\u2066-\u2069]/g;
const plain = (child) => typeof child === "string" ? child.replace(TURNS, "\ufffd") : child;

// `name` is a tag followed by classes, such as "p.notice.bad". Falsy children are left out.
export function make(name, ...children) {
  const [tag, ...classes] = name.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children.flat().filter(Boolean).map(plain));
  return element;
}

// Leaves an unchanged part alone, so that text in it can be selected and copied. The part itself
// always stays, and so keeps its focus and how far it is scrolled.
export function fill(id, children, otherwise) {
  const [target, present] = [byId(id), children.filter(Boolean).map(plain)];
  const fresh = target.cloneNode();
  fresh.append(...(present.length || !otherwise ? present : [make("p.card.faint", otherwise)]));
  if (!fresh.isEqualNode(target)) target.replaceChildren(...fresh.childNodes);
}

export function tile(label, figure, tone, note) {
  return make("div.card", make("p.faint", label), make(`p.figure.${tone}`, figure), make("p.faint", note));
}

// Rounded down, so that it never shows more time than there is.
export function span(ms) {
  if (ms < 1000) return `${ms.toFixed(ms < 10 ? 1 : 0)} ms`;
  if (ms < 120_000) return `${Math.floor(ms / 1000)} s`;
  const minutes = Math.floor(ms / 60_000);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}
