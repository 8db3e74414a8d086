// Keeps what is typed with this entry of the browser's history, so that a reload or Back loses nothing.
const form = document.querySelector("form.sheet");
const controls = [...form.querySelectorAll("input, textarea")];
const isTick = (control) => control.type === "checkbox" || control.type === "radio";

// An address always gives the same controls, so each is known by its place.
history.state?.forEach((kept, place) => {
  const control = controls[place], property = isTick(control) ? "checked" : "value";
  if (control[property] === kept) return;
  control[property] = kept;
  for (let part = control; (part = part.parentElement.closest("details")); ) part.open = true;
});
form.addEventListener("input", () => {
  history.replaceState(controls.map((control) => (isTick(control) ? control.checked : control.value)), "");
});
