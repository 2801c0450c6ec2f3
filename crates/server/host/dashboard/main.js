// Signing in, and keeping each part of the page up to date.

import { showHosts } from "./hosts.js";
import { showMachines } from "./machines.js";
import { byId } from "./page.js";
import { showPlots } from "./plots.js";

const REFRESH_MS = 1000;
let trouble = "";
let heardAt = new Date();

async function refresh(parts) {
  if (sessionStorage.token) {
    const before = trouble;
    try {
      await Promise.all(parts.map((show) => show()));
      [trouble, heardAt] = ["", new Date()];
    } catch (error) {
      if (error.status === 401 || error.status === 403) delete sessionStorage.token;
      const silence = `This host has not answered since ${heardAt.toLocaleTimeString("en-GB")}.`;
      trouble = error.status ? error.message : silence;
    }
    document.querySelector("main").classList.toggle("stale", Boolean(trouble));
    if (trouble || before) byId("notice").textContent = trouble;
  }
  const isSignedIn = Boolean(sessionStorage.token);
  byId("sign-in").hidden = isSignedIn;
  byId("sign-out").hidden = document.querySelector("main").hidden = !isSignedIn;
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value.trim();
  event.target.reset();
  dispatchEvent(new Event("acted"));
};
byId("sign-out").onclick = () => {
  delete sessionStorage.token;
  location.reload();
};
addEventListener("acted", () => refresh([showHosts, showMachines]));

for (;;) {
  await refresh([showHosts, showMachines, showPlots]);
  await new Promise((wake) => setTimeout(wake, REFRESH_MS));
}
