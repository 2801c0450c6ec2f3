// Signing in, choosing the view that the address names, and keeping that up to date.

import { showHealth } from "./hosts.js";
import { showImages } from "./images.js";
import { leaveMachine, mayLeaveMachine, showMachine } from "./machine.js";
import { showMachines } from "./machines.js";
import { byId, read } from "./page.js";
import { showPlots } from "./plots.js";
import { showProjects, showTokens, showVolumes } from "./resources.js";
import { rearrange } from "./rows.js";

const REFRESH_MS = 1000;
const WAITING = "This page is out of date. Its host answers, but is waiting for the bucket or for another host.";
const VIEWS = {
  fleet: showMachines,
  machines: showMachine,
  images: showImages,
  volumes: showVolumes,
  tokens: showTokens,
  projects: showProjects,
};
let trouble = "";
let heardAt = new Date();

/** @returns {[keyof VIEWS, string]} the view, and what it is of */
function route() {
  const [, view, subject = ""] = location.hash.match(/^#\/(\w+)(?:\/([\w-]+))?$/) ?? [];
  return Object.hasOwn(VIEWS, view) && (subject || view !== "machines") ? [view, subject] : ["fleet", ""];
}

function arrange() {
  const [isSignedIn, [view]] = [Boolean(sessionStorage.role), route()];
  byId("sign-in").hidden = isSignedIn;
  for (const part of document.querySelectorAll("main, nav, #sign-out")) part.hidden = !isSignedIn;
  for (const each of Object.keys(VIEWS)) byId(`${each}-view`).hidden = each !== view;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = (link.hash.slice(2) || "fleet") === view ? "page" : null;
  }
  document.body.className = sessionStorage.role ?? "";
}

/** Reloads the page, so that nothing which the token has seen stays on it, or in its address. @param {string} why */
function signOut(why) {
  leaveMachine();
  history.replaceState(null, "", location.pathname);
  sessionStorage.clear();
  sessionStorage.whySignedOut = why;
  location.reload();
}

/** @param {string} why */
function refuse(why) {
  sessionStorage.clear();
  byId("sign-in-error").textContent = why;
}

/** @param {(() => Promise<void>)[]} operatorsParts */
async function refresh(operatorsParts) {
  arrange();
  if (!sessionStorage.role) return;
  const [before, [view, subject]] = [trouble, route()];
  const others = sessionStorage.role === "operator" ? operatorsParts : [];
  let isAnswering = false;
  const health = showHealth().then(() => (isAnswering = true));
  try {
    await Promise.all([health, VIEWS[view](subject), ...others.map((show) => show())]);
    [trouble, heardAt] = ["", new Date()];
  } catch (error) {
    if (error.status === 401) return signOut("That token has expired, or has been revoked.");
    const silence = `This host has not answered since ${heardAt.toLocaleTimeString("en-GB")}.`;
    const isWaiting = isAnswering && error.name === "TimeoutError";
    trouble = error.status ? error.message : isWaiting ? WAITING : silence;
    if (isAnswering) heardAt = new Date();
  }
  document.querySelector("main").classList.toggle("stale", Boolean(trouble));
  if (trouble || before) byId("notice").textContent = trouble;
}

byId("sign-in").onsubmit = async (event) => {
  event.preventDefault();
  // A token that is copied from a document or a chat may bring these with it.
  const token = byId("token").value.replace(/^[\s\u200b‘’“”„«»]+|[\s\u200b‘’“”„«»]+$/g, "");
  const odd = token.match(/[^ -~]/u);
  if (odd) return refuse(`No token has the character ${odd[0]}. Copy it again, as plain text.`);
  sessionStorage.token = token;
  try {
    await read("/v1/machines?limit=1");
    const asProject = (error) => (error.status === 403 ? "project" : Promise.reject(error));
    sessionStorage.role = await read("/v1/hosts").then(() => "operator", asProject);
    event.target.reset();
    dispatchEvent(new Event("acted"));
  } catch (error) {
    const reasons = {
      401: "This fleet does not know that token.",
      403: "That token is good only for some machines. Use the operator's, or a project's.",
    };
    refuse(reasons[error.status] ?? (error.status ? error.message : "This host is not answering."));
  }
};
byId("sign-out").onclick = () => mayLeaveMachine() && signOut("");
byId("sign-in-error").textContent = sessionStorage.whySignedOut ?? "";
byId("notice").onclick = () => byId("notice").replaceChildren();
addEventListener("acted", () => refresh([]));
addEventListener("hashchange", ({ oldURL }) => {
  if (!mayLeaveMachine()) return history.replaceState(null, "", oldURL);
  leaveMachine();
  byId("notice").replaceChildren();
  rearrange(...document.querySelectorAll("tbody"));
});

for (;;) {
  await refresh([showPlots]);
  await new Promise((wake) => setTimeout(wake, REFRESH_MS));
}
