// The gateway serves ./uplot.js from the uPlot WebJar.
export { default } from "uplot";
