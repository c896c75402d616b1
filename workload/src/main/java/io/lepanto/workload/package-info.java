/**
 * Draw night, the reference workload. {@link DrawNight} runs its phases. This module shares no code
 * with the engine, so that it can check the engine's answers.
 */
package io.lepanto.workload;
